/* Prints one core's peak rate of exact int8 multiply-accumulates per second. Compile it with -march=native.
 *
 * Without VNNI, the 8-bit multiplication vpmaddubsw saturates, so an exact product needs 16-bit operands. */
#include <immintrin.h>
#include <stdio.h>
#include <time.h>

#ifdef __AVX512VNNI__
typedef __m512i Vector;
enum { CHAIN_COUNT = 16, PRODUCTS_PER_STEP = 64 };
#define STEP "vpdpbusd %2, %2, %0"
#else
typedef __m256i Vector;
enum { CHAIN_COUNT = 12, PRODUCTS_PER_STEP = 16 };
#define STEP "vpmaddwd %2, %2, %1\n vpaddd %1, %0, %0"
#endif

int main(void) {
    enum { ITERATION_COUNT = 20000000 };
    Vector sums[CHAIN_COUNT] = {0}, operand = {3}, product;
    clock_t start_time = clock();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++)
#pragma GCC unroll 16
        for (int chain = 0; chain < CHAIN_COUNT; chain++)
            __asm__ volatile(STEP : "+v"(sums[chain]), "=&v"(product) : "v"(operand));
    double seconds = (double)(clock() - start_time) / CLOCKS_PER_SEC;
    printf("%.0f\n", (double)ITERATION_COUNT * CHAIN_COUNT * PRODUCTS_PER_STEP / seconds);
}
