/* The network of one site, for kernels without netem. Usage: switch MACHINES ROUND_TRIP_US MB_S
 *
 * It makes a device for each machine, from m1 on, whose address must be 10.7.0.1 and so on. A machine
 * sends, and receives, that many bytes a second in all, in one queue. It keeps a core busy. */
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_MACHINES = 32, MOST_BYTES = 65536, ADDRESS_END = 19, LONGEST_QUEUE_NS = 100000000 };

struct packet {
    struct packet *next;
    int64_t due_ns;
    int length;
    uint8_t bytes[];
};

struct queue {
    struct packet *first, *last;
};

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int64_t later(int64_t one, int64_t other) { return one > other ? one : other; }

static int64_t free_at(const struct queue *queue) { return queue->first ? queue->last->due_ns : 0; }

static void push(struct queue *queue, struct packet *packet) {
    packet->next = NULL;
    *(queue->first ? &queue->last->next : &queue->first) = packet;
    queue->last = packet;
}

static struct packet *pop_if_due(struct queue *queue, int64_t now) {
    struct packet *packet = queue->first;
    if (!packet || packet->due_ns > now) return NULL;
    queue->first = packet->next;
    return packet;
}

int main(int count, char **arguments) {
    if (count != 4 || atoi(arguments[1]) >= MOST_MACHINES) return 2;
    int machines = atoi(arguments[1]), devices[MOST_MACHINES], readable = epoll_create1(0);
    int64_t delay_ns = atoll(arguments[2]) * 500;
    double ns_a_byte = 1000 / atof(arguments[3]);
    for (int machine = 1; machine <= machines; machine++) {
        struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
        snprintf(request.ifr_name, IFNAMSIZ, "m%d", machine % MOST_MACHINES);
        devices[machine] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
        if (ioctl(devices[machine], TUNSETIFF, &request) < 0) return perror("switch"), 1;
        struct epoll_event event = {.events = EPOLLIN, .data.u32 = machine};
        epoll_ctl(readable, EPOLL_CTL_ADD, devices[machine], &event);
    }

    static struct queue leaving[MOST_MACHINES], arriving[MOST_MACHINES];
    static uint8_t bytes[MOST_BYTES];
    for (;;) {
        struct epoll_event events[MOST_MACHINES];
        for (int ready = epoll_wait(readable, events, MOST_MACHINES, 0); ready-- > 0;) {
            struct queue *queue = &leaving[events[ready].data.u32];
            int length = read(devices[events[ready].data.u32], bytes, sizeof bytes);
            int64_t now = now_ns();
            if (length <= ADDRESS_END || bytes[0] >> 4 != 4 || bytes[ADDRESS_END] > machines) continue;
            if (free_at(queue) > now + LONGEST_QUEUE_NS) continue;
            struct packet *packet = malloc(sizeof *packet + length);
            packet->due_ns = later(free_at(queue), now) + length * ns_a_byte;
            packet->length = length;
            memcpy(packet->bytes, bytes, length);
            push(queue, packet);
        }
        for (int machine = 0; machine <= machines; machine++) {
            struct packet *packet;
            while ((packet = pop_if_due(&leaving[machine], now_ns()))) {
                struct queue *queue = &arriving[packet->bytes[ADDRESS_END]];
                int64_t behind_others = free_at(queue) + (int64_t)(packet->length * ns_a_byte);
                packet->due_ns = later(packet->due_ns + delay_ns, behind_others);
                push(queue, packet);
            }
            while ((packet = pop_if_due(&arriving[machine], now_ns()))) {
                if (machine > 0 && write(devices[machine], packet->bytes, packet->length) < 0) perror("switch");
                free(packet);
            }
        }
    }
}
