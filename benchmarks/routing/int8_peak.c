/* Prints one core's peak rate of int8 multiply-accumulates per second. Needs AVX-512 VNNI. */
#include <immintrin.h>
#include <stdio.h>
#include <time.h>

int main(void) {
    enum { CHAIN_COUNT = 16, ITERATION_COUNT = 50000000, PRODUCTS_PER_INSTRUCTION = 64 };
    __m512i sums[CHAIN_COUNT] = {0}, operand = _mm512_set1_epi8(3);
    clock_t start_time = clock();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++)
#pragma GCC unroll 16
        for (int chain = 0; chain < CHAIN_COUNT; chain++)
            __asm__ volatile("vpdpbusd %1, %1, %0" : "+v"(sums[chain]) : "v"(operand));
    double seconds = (double)(clock() - start_time) / CLOCKS_PER_SEC;
    printf("%.0f\n", (double)ITERATION_COUNT * CHAIN_COUNT * PRODUCTS_PER_INSTRUCTION / seconds);
}
