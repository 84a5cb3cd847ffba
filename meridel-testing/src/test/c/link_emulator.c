/*
 * Joins two network namespaces by TUN devices named "wan", for kernels without netem.
 *
 * usage: link_emulator NAMESPACE_FILE NAMESPACE_FILE EXPIRY_SECONDS
 *
 * Each line of standard input sets the link, which drops everything before the first:
 *
 *   ROUND_TRIP_MILLIS LOSS_PERCENT QUEUE_MILLIS FORWARD_MBIT_PER_SECOND REVERSE_MBIT_PER_SECOND
 *
 * A packet waits in a tail-drop queue, is transmitted at the rate of its direction, is lost at
 * random, and arrives after half the round trip. The reply to each line has three totals for each
 * direction: the transmitted bytes, the bytes that the queue has dropped, and the sum over the
 * transmitted bytes of their seconds in the queue.
 *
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
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, MAX_PACKETS_PER_TURN = 32, PORT_COUNT = 1 << 16 };

/* Packets that are due within this time share a wake-up. */
static const double MIN_SLEEP_SECONDS = 100e-6;

struct packet {
  struct packet *next;
  double due_seconds;
  ssize_t length;
  unsigned char bytes[MTU];
};

struct direction {
  int device;
  _Atomic double bytes_per_second;
  _Atomic double transmitted_bytes;
  _Atomic double dropped_bytes;
  _Atomic double queued_byte_seconds;
  double idle_at_seconds;
  unsigned short random_state[3];
};

static struct direction directions[2];
static _Atomic double delay_seconds;
static _Atomic double loss_fraction = 1;
static _Atomic double queue_seconds;
static double expiry_seconds;

/* The expiry period of each flow's SYN, by the side that connected and its port. */
static _Atomic int64_t flow_periods[2][PORT_COUNT];

static double get_now_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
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
static bool is_flow_expired(const struct packet *packet, int side, double now_seconds) {
  const struct iphdr *ip = (const struct iphdr *)packet->bytes;
  if (expiry_seconds == 0 || ip->version != 4 || ip->protocol != IPPROTO_TCP) {
    return false;
  }
  const struct tcphdr *tcp = (const struct tcphdr *)(packet->bytes + 4 * ip->ihl);
  _Atomic int64_t *flow_period = ntohs(tcp->source) > ntohs(tcp->dest)
                                     ? &flow_periods[side][ntohs(tcp->source)]
                                     : &flow_periods[1 - side][ntohs(tcp->dest)];
  int64_t period = now_seconds / expiry_seconds;
  if (tcp->syn && !tcp->ack) {
    *flow_period = period;
  }
  return *flow_period != period;
}

/* Sets the arrival time of a packet that enters the link. Returns false if it does not arrive. */
static bool transmit_packet(struct packet *packet, int side, double now_seconds) {
  struct direction *direction = &directions[side];
  if (loss_fraction >= 1) {
    return false;
  }
  double wait_seconds =
      direction->idle_at_seconds > now_seconds ? direction->idle_at_seconds - now_seconds : 0;
  if (wait_seconds > queue_seconds) {
    direction->dropped_bytes = direction->dropped_bytes + packet->length;
    return false;
  }
  direction->transmitted_bytes = direction->transmitted_bytes + packet->length;
  direction->queued_byte_seconds = direction->queued_byte_seconds + wait_seconds * packet->length;
  direction->idle_at_seconds =
      now_seconds + wait_seconds + packet->length / direction->bytes_per_second;
  packet->due_seconds = direction->idle_at_seconds + delay_seconds;
  return erand48(direction->random_state) >= loss_fraction &&
         !is_flow_expired(packet, side, now_seconds);
}

static void wait_for_packet(int device, const struct packet *head) {
  double seconds = head == NULL ? 1 : head->due_seconds - get_now_seconds();
  if (seconds > 0) {
    int64_t nanos = (seconds + MIN_SLEEP_SECONDS) * 1e9;
    ppoll(&(struct pollfd){.fd = device, .events = POLLIN}, 1,
          &(struct timespec){nanos / 1000000000, nanos % 1000000000}, NULL);
  }
}

static void *forward_packets(void *side_argument) {
  int side = (int)(intptr_t)side_argument;
  struct packet *head = NULL, *tail = NULL, *incoming = malloc(sizeof *incoming);
  for (;;) {
    double now_seconds = get_now_seconds();
    for (int count = 0; count < MAX_PACKETS_PER_TURN && head && head->due_seconds <= now_seconds;
         count++) {
      struct packet *packet = head;
      head = packet->next;
      if (write(directions[1 - side].device, packet->bytes, packet->length) < 0) {
        warn("dropped a packet of %zd bytes", packet->length);
      }
      free(packet);
    }
    int read_count = 0;
    for (; read_count < MAX_PACKETS_PER_TURN &&
           (incoming->length = read(directions[side].device, incoming->bytes, MTU)) > 0;
         read_count++) {
      if (transmit_packet(incoming, side, get_now_seconds())) {
        incoming->next = NULL;
        *(head == NULL ? &head : &tail->next) = incoming;
        tail = incoming;
        incoming = malloc(sizeof *incoming);
      }
    }
    if (read_count == 0) {
      wait_for_packet(directions[side].device, head);
    }
  }
  return NULL;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 4) {
    errx(2, "expected NAMESPACE_FILE NAMESPACE_FILE EXPIRY_SECONDS");
  }
  expiry_seconds = atof(arguments[3]);
  for (int side = 0; side < 2; side++) {
    directions[side].device = open_device(arguments[1 + side]);
    directions[side].random_state[1] = 2 * getpid() + side;
  }
  for (intptr_t side = 0; side < 2; side++) {
    pthread_create(&(pthread_t){0}, NULL, forward_packets, (void *)side);
  }
  double round_trip_millis, loss_percent, queue_millis, megabits[2];
  while (scanf("%lf %lf %lf %lf %lf", &round_trip_millis, &loss_percent, &queue_millis,
               &megabits[0], &megabits[1]) == 5) {
    delay_seconds = round_trip_millis / 2e3;
    queue_seconds = queue_millis / 1e3;
    for (int side = 0; side < 2; side++) {
      struct direction *direction = &directions[side];
      direction->bytes_per_second = megabits[side] * 1e6 / 8;
      printf("%.0f %.0f %.0f%c", direction->transmitted_bytes, direction->dropped_bytes,
             direction->queued_byte_seconds, side == 0 ? ' ' : '\n');
    }
    loss_fraction = loss_percent / 100;
    fflush(stdout);
  }
}
