// The least CPU time that one TCP read and write can cost a server, with epoll and with io_uring.
// It parses nothing, and answers all waiting requests once a millisecond, as batched searches do.
// journal/decisions/search/http-search-path.md has the results.
//
//   cc -O2 server.c -luring -o server
//   ./server epoll 7799 &        # or io_uring
//   wrk -t4 -c256 -d3s http://127.0.0.1:7799/

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { MAX_SOCKETS = 1024, BUFFER_BYTES = 512, BODY_BYTES = 200, ROUND_COUNT = 800 };

static char buffers[MAX_SOCKETS][BUFFER_BYTES], reply[BUFFER_BYTES];
static int reply_length, epoll_descriptor;
static struct io_uring ring;

static void queue_receive(int socket) {
    struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
    io_uring_prep_recv(entry, socket, buffers[socket], BUFFER_BYTES, 0);
    entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
    entry->user_data = socket;
}

static int answer_with_io_uring(void) {
    struct io_uring_cqe *completion;
    int request_count = 0;
    io_uring_submit_and_get_events(&ring);
    while (io_uring_peek_cqe(&ring, &completion) == 0) {
        int socket = completion->user_data, length = completion->res;
        io_uring_cqe_seen(&ring, completion);
        if (length <= 0) continue;
        struct io_uring_sqe *entry = io_uring_get_sqe(&ring);
        io_uring_prep_send(entry, socket, reply, reply_length, MSG_NOSIGNAL);
        entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
        queue_receive(socket);
        request_count++;
    }
    io_uring_submit(&ring);
    return request_count;
}

static int answer_with_epoll(void) {
    struct epoll_event events[MAX_SOCKETS];
    int event_count = epoll_wait(epoll_descriptor, events, MAX_SOCKETS, 0), request_count = 0;
    for (int index = 0; index < event_count; index++) {
        int socket = events[index].data.fd;
        if (recv(socket, buffers[socket], BUFFER_BYTES, 0) > 0) {
            events[request_count++].data.fd = socket;
        }
    }
    for (int index = 0; index < request_count; index++) {
        send(events[index].data.fd, reply, reply_length, MSG_NOSIGNAL);
    }
    return request_count;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 3) errx(2, "usage: server epoll|io_uring PORT");
    int uses_io_uring = strcmp(arguments[1], "io_uring") == 0, enabled = 1;
    reply_length =
        sprintf(reply, "HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n", BODY_BYTES) + BODY_BYTES;
    struct sockaddr_in address = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}};
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    if (bind(listener, &address, sizeof address) || listen(listener, MAX_SOCKETS)) err(1, "listen");
    epoll_descriptor = epoll_create1(0);
    int flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
    if (io_uring_queue_init(4 * MAX_SOCKETS, &ring, flags)) errx(1, "io_uring is unavailable");

    long request_count = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
        usleep(1000);
        for (int socket; (socket = accept4(listener, NULL, NULL, SOCK_NONBLOCK)) >= 0;) {
            struct epoll_event event = {EPOLLIN | EPOLLET, {.fd = socket}};
            if (socket >= MAX_SOCKETS) errx(1, "more than %d sockets", MAX_SOCKETS);
            if (uses_io_uring) queue_receive(socket);
            else epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, socket, &event);
        }
        request_count += uses_io_uring ? answer_with_io_uring() : answer_with_epoll();
    }
    printf("%s: %ld requests, %.2f us of CPU each\n", arguments[1], request_count,
           1e6 * clock() / CLOCKS_PER_SEC / request_count);
}
