/*
 * Joins two network namespaces by TUN devices named "wan", for kernels without netem.
 *
 * usage: lossy_link NAMESPACE_FILE NAMESPACE_FILE ROUND_TRIP_MILLIS LOSS_PERCENT EXPIRY_SECONDS
 *
 * Each direction delays packets by half the round trip and drops LOSS_PERCENT of them at random.
 * Unless EXPIRY_SECONDS is 0, all TCP flows expire at that interval as in a NAT: their packets are
 * dropped until the next SYN.
 */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, QUEUE_CAPACITY = 1 << 15, MAX_READS_PER_POLL = 64, PORT_COUNT = 1 << 16 };

struct packet {
  int64_t due_micros;
  ssize_t length;
  unsigned char bytes[MTU];
};

static int devices[2];
static int64_t delay_micros;
static double loss_fraction;
static int64_t expiry_micros;

/* The expiry period of each flow's SYN, by the side that connected and its port. */
static _Atomic int64_t flow_periods[2][PORT_COUNT];

static int64_t get_now_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static int open_device(const char *namespace_file) {
  if (setns(open(namespace_file, O_RDONLY), CLONE_NEWNET) != 0) {
    err(1, "cannot enter the network namespace %s", namespace_file);
  }
  struct ifreq request = {.ifr_name = "wan", .ifr_flags = IFF_TUN | IFF_NO_PI};
  int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(device, TUNSETIFF, &request) != 0) {
    err(1, "cannot create a TUN device in %s", namespace_file);
  }
  return device;
}

/* Takes the higher of the two ports as the ephemeral one. */
static bool is_flow_expired(const struct packet *packet, int side, int64_t now_micros) {
  const struct iphdr *ip = (const struct iphdr *)packet->bytes;
  if (expiry_micros == 0 || ip->version != 4 || ip->protocol != IPPROTO_TCP) {
    return false;
  }
  const struct tcphdr *tcp = (const struct tcphdr *)(packet->bytes + 4 * ip->ihl);
  _Atomic int64_t *flow_period = ntohs(tcp->source) > ntohs(tcp->dest)
                                     ? &flow_periods[side][ntohs(tcp->source)]
                                     : &flow_periods[1 - side][ntohs(tcp->dest)];
  if (tcp->syn && !tcp->ack) {
    *flow_period = now_micros / expiry_micros;
  }
  return *flow_period != now_micros / expiry_micros;
}

static void *forward_packets(void *side_argument) {
  int side = (int)(intptr_t)side_argument;
  struct packet *queue = calloc(QUEUE_CAPACITY, sizeof *queue);
  unsigned short random_state[3] = {side, getpid(), 1};
  for (uint64_t head = 0, tail = 0;;) {
    int64_t now_micros = get_now_micros();
    for (; head < tail && queue[head % QUEUE_CAPACITY].due_micros <= now_micros; head++) {
      const struct packet *packet = &queue[head % QUEUE_CAPACITY];
      if (write(devices[1 - side], packet->bytes, packet->length) < 0) {
        warn("dropped a packet of %zd bytes", packet->length);
      }
    }
    int read_count = 0;
    for (; read_count < MAX_READS_PER_POLL && tail - head < QUEUE_CAPACITY; read_count++) {
      struct packet *packet = &queue[tail % QUEUE_CAPACITY];
      packet->length = read(devices[side], packet->bytes, MTU);
      if (packet->length <= 0) {
        break;
      }
      packet->due_micros = now_micros + delay_micros;
      tail += erand48(random_state) >= loss_fraction && !is_flow_expired(packet, side, now_micros);
    }
    if (read_count == 0) {
      poll(&(struct pollfd){.fd = devices[side], .events = POLLIN}, 1, head < tail ? 1 : -1);
    }
  }
  return NULL;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 6) {
    errx(2, "expected NAMESPACE_FILE NAMESPACE_FILE ROUND_TRIP_MILLIS LOSS_PERCENT EXPIRY_SECONDS");
  }
  devices[0] = open_device(arguments[1]);
  devices[1] = open_device(arguments[2]);
  delay_micros = atol(arguments[3]) * 1000 / 2;
  loss_fraction = atof(arguments[4]) / 100;
  expiry_micros = atol(arguments[5]) * 1000000;
  pthread_t thread;
  pthread_create(&thread, NULL, forward_packets, (void *)1);
  forward_packets((void *)0);
}
