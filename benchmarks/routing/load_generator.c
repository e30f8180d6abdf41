/* Sends prepared HTTP/1.1 requests and records every reply. load.py builds and runs it.
 *
 * ADDRESSES is a comma-separated list of HOST:PORT, or of PORT on loopback, which the connections take in turn.
 *
 * With RATE > 0 the load is open loop: bursts of BURST requests on average arrive as a Poisson process, a request
 * that finds no idle connection is pipelined, and latency counts from the scheduled time. With RATE = 0 it is closed
 * loop, with one request in flight per connection.
 *
 * REQUESTS holds uint64 values (a count n, then n + 1 offsets), followed by the bytes of the requests. The
 * program writes one `struct sample` per request to OUTPUT.samples, and one line per 200 reply to OUTPUT.bodies.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
#ifdef WITH_TLS
#include <openssl/ssl.h>
#endif

enum { QUEUE_SIZE = 1 << 14, INPUT_SIZE = 1 << 22, OUTPUT_SIZE = 1 << 18, EVENT_COUNT = 256 };
enum { MAX_PREFAULTED_COUNT = 1 << 20, USUAL_BODY_SIZE = 960 };
static const double DRAIN_SECONDS = 5;
/* Up to this rate the program sleeps between requests, so that it can run beside other load. Otherwise it spins. */
static const double MAX_SLEEPING_RATE = 250;

/* status is 0 for a request that got no reply. */
struct sample { double scheduled_seconds; float latency_seconds; uint32_t request_index, status, padding; };

struct connection {
    int descriptor, is_closed;
    void *tls;
    struct sample *queue;                            /* Ring: answered_count <= sent_count <= queued_count. */
    uint64_t answered_count, sent_count, queued_count;
    size_t sent_size, input_size;                    /* sent_size: bytes of request sent_count already sent. */
    char *input;
};

static const uint64_t *offsets;
static const char *requests;
static uint64_t request_count, next_request, in_flight_count, sample_count, body_size;
static struct sample *samples;
static char *bodies;
static double start_seconds;

static void fail(const char *operation) { perror(operation); exit(1); }

static double get_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec * 1e-9 - start_seconds;
}

static void *reserve_memory(size_t size) {
    void *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) fail("mmap");
    return memory;
}

/* Returns the byte count, 0 if the call would block, or -1 if the connection has ended. */
static ssize_t transfer_bytes(struct connection *connection, char *buffer, size_t size, int is_write) {
#ifdef WITH_TLS
    int tls_count = is_write ? SSL_write(connection->tls, buffer, size) : SSL_read(connection->tls, buffer, size);
    int error = SSL_get_error(connection->tls, tls_count);
    return tls_count > 0 ? tls_count : error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE ? 0 : -1;
#else
    ssize_t count = is_write ? write(connection->descriptor, buffer, size) : read(connection->descriptor, buffer, size);
    return count > 0 ? count : count < 0 && errno == EAGAIN ? 0 : -1;
#endif
}

static void queue_request(struct connection *connection, double scheduled_seconds) {
    struct sample sample = {scheduled_seconds, 0, next_request++ % request_count, 0, 0};
    if (connection->is_closed || connection->queued_count - connection->answered_count == QUEUE_SIZE) {
        samples[sample_count++] = sample;
        return;
    }
    connection->queue[connection->queued_count++ % QUEUE_SIZE] = sample;
    in_flight_count++;
}

static void send_requests(struct connection *connection) {
    static char output[OUTPUT_SIZE];
    while (connection->sent_count < connection->queued_count && !connection->is_closed) {
        size_t size = 0, skipped_size = connection->sent_size;
        for (uint64_t position = connection->sent_count; position < connection->queued_count && size < OUTPUT_SIZE;) {
            uint32_t index = connection->queue[position++ % QUEUE_SIZE].request_index;
            size_t part_size = offsets[index + 1] - offsets[index] - skipped_size;
            if (part_size > OUTPUT_SIZE - size) part_size = OUTPUT_SIZE - size;
            memcpy(output + size, requests + offsets[index] + skipped_size, part_size);
            size += part_size, skipped_size = 0;
        }
        ssize_t count = transfer_bytes(connection, output, size, 1);
        if (count <= 0) return;
        for (connection->sent_size += count; connection->sent_count < connection->queued_count;) {
            uint32_t index = connection->queue[connection->sent_count % QUEUE_SIZE].request_index;
            if (connection->sent_size < offsets[index + 1] - offsets[index]) break;
            connection->sent_size -= offsets[index + 1] - offsets[index], connection->sent_count++;
        }
    }
}

static void receive_replies(struct connection *connection) {
    char *reply = connection->input, *head_end;
    ssize_t count = transfer_bytes(connection, reply + connection->input_size, INPUT_SIZE - connection->input_size, 0);
    if (count < 0) connection->is_closed = 1, close(connection->descriptor);
    if (count <= 0) return;
    char *end = reply + connection->input_size + count;
    double now = get_seconds();
    while ((head_end = memmem(reply, end - reply, "\r\n\r\n", 4))) {
        char *length = memmem(reply, head_end - reply, "ength: ", 7), *body = head_end + 4;
        if (!length || connection->answered_count == connection->queued_count) errno = EPROTO, fail("reply");
        size_t size = strtoul(length + 7, NULL, 10);
        if (body + size > end) break;
        struct sample sample = connection->queue[connection->answered_count++ % QUEUE_SIZE];
        sample.latency_seconds = now - sample.scheduled_seconds, sample.status = atoi(reply + 9);
        samples[sample_count++] = sample, in_flight_count--;
        if (sample.status == 200) memcpy(bodies + body_size, body, size), body_size += size, bodies[body_size++] = '\n';
        reply = body + size;
    }
    memmove(connection->input, reply, connection->input_size = end - reply);
}

static void open_connection(struct connection *connection, char *text, int epoll_descriptor) {
    struct addrinfo hints = {.ai_family = AF_INET}, *address;
    char *port = text, *host = strchr(text, ':') ? strsep(&port, ":") : "127.0.0.1";
    if (getaddrinfo(host, port, &hints, &address)) errno = EHOSTUNREACH, fail(host);
    int descriptor = connection->descriptor = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1;
    if (connect(descriptor, address->ai_addr, address->ai_addrlen)) fail("connect");
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
#ifdef WITH_TLS
    connection->tls = SSL_new(SSL_CTX_new(TLS_client_method()));
    SSL_set_fd(connection->tls, descriptor);
    if (SSL_connect(connection->tls) != 1) fail("SSL_connect");
#endif
    fcntl(descriptor, F_SETFL, O_NONBLOCK);
    connection->queue = reserve_memory(QUEUE_SIZE * sizeof(struct sample));
    connection->input = reserve_memory(INPUT_SIZE);
    struct epoll_event event = {EPOLLIN, {connection}};
    epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event);
}

static void map_requests(const char *path) {
    struct stat status;
    int descriptor = open(path, O_RDONLY);
    if (descriptor < 0 || fstat(descriptor, &status)) fail(path);
    const uint64_t *words = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, 0);
    if (words == MAP_FAILED) fail("mmap");
    request_count = words[0], offsets = words + 1, requests = (const char *)(offsets + request_count + 1);
}

static void write_output(const char *prefix, const char *suffix, const void *content, size_t size) {
    char path[4096];
    snprintf(path, sizeof path, "%s.%s", prefix, suffix);
    FILE *file = fopen(path, "wb");
    if (!file || fwrite(content, 1, size, file) != size || fclose(file)) fail(path);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 9)
        return fputs("usage: ADDRESSES REQUESTS OUTPUT CONNECTIONS RATE SECONDS SEED BURST\n", stderr), 2;
    int connection_count = atoi(arguments[4]), epoll_descriptor = epoll_create1(0), cursor = 0;
    double rate = atof(arguments[5]), duration_seconds = atof(arguments[6]), arrival_seconds = 0, now;
    double mean_burst_size = atof(arguments[8]);
    signal(SIGPIPE, SIG_IGN);
    srand48(atol(arguments[7]));
    map_requests(arguments[2]);
    next_request = lrand48();
    samples = reserve_memory(1ul << 32), bodies = reserve_memory(1ul << 34);
    /* A page fault during the run would count as latency of the server. */
    size_t expected_count = fmin(rate * duration_seconds, MAX_PREFAULTED_COUNT);
    memset(samples, 0, expected_count * sizeof *samples), memset(bodies, 0, expected_count * USUAL_BODY_SIZE);
    struct connection *connections = calloc(connection_count, sizeof *connections);
    char *addresses = NULL;
    for (int index = 0; index < connection_count; index++) {
        if (!addresses) addresses = strdup(arguments[1]);
        open_connection(&connections[index], strsep(&addresses, ","), epoll_descriptor);
    }
    /* All generators start together: each reports that it is connected, then waits for the end of its input. */
    puts("connected"), fflush(stdout), getchar();
    start_seconds = get_seconds();
    for (int index = 0; rate == 0 && index < connection_count; index++) queue_request(&connections[index], 0);
    while ((now = get_seconds()) < duration_seconds + (in_flight_count ? DRAIN_SECONDS : 0)) {
        while (rate > 0 && arrival_seconds <= now && arrival_seconds < duration_seconds) {
            for (int tried_count = 0; tried_count <= connection_count; tried_count++) {
                cursor = (cursor + 1) % connection_count;
                if (connections[cursor].answered_count == connections[cursor].queued_count) break;
            }
            queue_request(&connections[cursor], arrival_seconds);
            if (drand48() < 1 / mean_burst_size) arrival_seconds -= log(1 - drand48()) * mean_burst_size / rate;
        }
        for (int index = 0; index < connection_count; index++) send_requests(&connections[index]);
        if (rate > 0 && rate <= MAX_SLEEPING_RATE) {
            struct timespec timeout = {0, 1e9 * fmin(fmax(arrival_seconds - get_seconds(), 0), 0.5)};
            ppoll(&(struct pollfd){epoll_descriptor, POLLIN, 0}, 1, &timeout, NULL);
        }
        struct epoll_event events[EVENT_COUNT];
        int event_count = epoll_wait(epoll_descriptor, events, EVENT_COUNT, 0);
        for (int index = 0; index < event_count; index++) {
            struct connection *connection = events[index].data.ptr;
            receive_replies(connection);
            if (rate == 0 && now < duration_seconds && connection->answered_count == connection->queued_count)
                queue_request(connection, get_seconds()), send_requests(connection);
        }
    }
    for (struct connection *connection = connections; connection < connections + connection_count; connection++)
        while (connection->answered_count < connection->queued_count)
            samples[sample_count++] = connection->queue[connection->answered_count++ % QUEUE_SIZE];
    write_output(arguments[3], "samples", samples, sample_count * sizeof *samples);
    write_output(arguments[3], "bodies", bodies, body_size);
    return 0;
}
