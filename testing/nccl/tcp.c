// A plain plugin: a device for each NIC in PLAINTCP_NICS, and one socket for each connection, as in NCCL's own "Socket".
// It knows nothing of faults. It stands in for a vendor's plugin under ours, and alone it is the control.
// Each NIC needs a subnet of its own. PLAINTCP_MBIT is the rate that it reports.
// With PLAINTCP_STRICT it plays a harder part. It refuses half of all posts, fails one message in that many, and checks
// registrations. It also claims to take GPU memory, and keeps the first byte of such a message wrong until it is flushed.
// And it takes DMA-BUFs and fuses devices, though a fused device only uses its first part. With PLAINTCP_LAX its flush does nothing.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/uio.h>
#include <unistd.h>
#include "abi.h"

// What `listen` puts in a handle. NCCL passes the same copy to each retry of `connect`, so that can keep its socket there.
typedef struct { struct sockaddr_in address; uint64_t nonce; int dialling_plus_1; } Address;
typedef struct { uint64_t nonce; int32_t device, unused; } Hello;
typedef struct { int fd, caller, device; uint64_t nonce; struct in_addr peer; } Listener;

static bool would_block(void) { return errno == EAGAIN || errno == EINTR; }

static bool address_of(const char *nic, struct in_addr *address) {
  struct ifaddrs *all;
  bool found = false;
  if (!nic || getifaddrs(&all)) return false;
  for (struct ifaddrs *it = all; it && !found; it = it->ifa_next)
    if ((found = it->ifa_addr && it->ifa_addr->sa_family == AF_INET && !strcmp(it->ifa_name, nic)))
      *address = ((struct sockaddr_in *)it->ifa_addr)->sin_addr;
  freeifaddrs(all);
  return found;
}

static int new_socket(void) {
  int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));  // Accepted sockets inherit this.
  return fd;
}

static Result listen_at(struct in_addr ip, int device, void *handle, void **listener) {
  Address ours = {.address = {.sin_family = AF_INET, .sin_addr = ip}};
  struct sockaddr *address = (struct sockaddr *)&ours.address;
  socklen_t size = sizeof ours.address;
  int fd = new_socket();
  if (getrandom(&ours.nonce, 8, 0) != 8 || bind(fd, address, size) || listen(fd, 4) || getsockname(fd, address, &size))
    return close(fd), SYSTEM_ERROR;
  memcpy(handle, &ours, sizeof ours);
  *(Listener *)(*listener = malloc(sizeof(Listener))) = (Listener){fd, -1, device, ours.nonce, {0}};
  return OK;
}

// Sets `*fd` to -1 while the connection is under way.
static Result dial(void *handle, int device, int *fd) {
  Address theirs;
  memcpy(&theirs, handle, sizeof theirs);  // A handle need not be aligned.
  *fd = -1;
  if (!theirs.dialling_plus_1) {
    int new = new_socket();
    if (connect(new, (struct sockaddr *)&theirs.address, sizeof theirs.address) && errno != EINPROGRESS)
      return close(new), SYSTEM_ERROR;
    theirs.dialling_plus_1 = new + 1;
    memcpy(handle, &theirs, sizeof theirs);
  }
  struct pollfd ready = {theirs.dialling_plus_1 - 1, POLLOUT, 0};
  if (poll(&ready, 1, 0) < 1) return OK;
  if (send(ready.fd, &(Hello){theirs.nonce, device, 0}, sizeof(Hello), MSG_NOSIGNAL) != sizeof(Hello))
    return close(ready.fd), REMOTE_ERROR;
  *fd = ready.fd;
  return OK;
}

// Returns -1 until the right caller has come.
static int answer(Listener *it, Hello *hello) {
  struct sockaddr_in peer;
  if (it->caller < 0) {
    it->caller = accept4(it->fd, (struct sockaddr *)&peer, &(socklen_t){sizeof peer}, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (it->caller < 0) return -1;
    it->peer = peer.sin_addr;
  }
  ssize_t got = recv(it->caller, hello, sizeof *hello, MSG_PEEK);
  if (got < 0 ? would_block() : got && got < (ssize_t)sizeof *hello) return -1;
  int fd = it->caller;
  it->caller = -1;
  if (recv(fd, hello, sizeof *hello, 0) == sizeof *hello && hello->nonce == it->nonce) return fd;
  return close(fd), -1;
}

static Result close_listener(void *listener) {
  Listener *it = listener;
  if (it->caller >= 0) close(it->caller);
  close(it->fd);
  free(it);
  return OK;
}

typedef struct { struct End *end; char *data; size_t room, moved; uint64_t size; bool used, done, is_on_gpu; } Request;
typedef struct End { int fd; bool sends; uint64_t head, next; Request requests[MOST_REQUESTS], flush; } End;
typedef struct { End *end; char *data; size_t size; int kind; } Memory;

static struct { char *name; struct in_addr address; } nics[32];
static int nic_count, strict, first_part[32];

static Result init(void *logger, void *profiler) {
  if (nic_count) return OK;
  strict = atoi(getenv("PLAINTCP_STRICT") ?: "0"), srandom(getpid());
  char *rest = strdup(getenv("PLAINTCP_NICS") ?: "lo");
  for (char *name; nic_count < 16 && (name = strsep(&rest, ",")); first_part[nic_count] = nic_count, nics[nic_count++].name = name)
    if (!address_of(name, &nics[nic_count].address)) return nic_count = 0, INVALID_USAGE;
  return OK;
}

static Result devices(int *count) { return *count = nic_count, OK; }

static Result properties(int device, Properties *it) {
  *it = (Properties){.name = nics[device].name, .guid = device, .memory_kinds = HOST_MEMORY | (strict ? GPU_MEMORY | DMA_BUF : 0),
                     .mbit_per_s = atoi(getenv("PLAINTCP_MBIT") ?: "10000"), .most_connections = 65536,
                     .most_grouped_receives = 1, .fused = {1, {first_part[device]}},
                     .most_p2p_bytes = 1 << 30, .most_collective_bytes = 1 << 30};
  return OK;
}

static End *new_end(int fd, bool sends) {
  if (fd < 0) return NULL;
  End *end = calloc(1, sizeof *end);
  end->fd = fd, end->sends = sends;
  return end;
}

static Result listen_(int device, void *handle, void **listener) { return listen_at(nics[device].address, device, handle, listener); }

static Result connect_(int device, Config *config, void *handle, void **sender, void **offload) {
  int fd;
  Result result = dial(handle, device, &fd);
  *sender = new_end(fd, true);
  return result;
}

static Result accept_(void *listener, void **receiver, void **offload) {
  return *receiver = new_end(answer(listener, &(Hello){0}), false), OK;
}

// A message is its size in 8 bytes, and then its data. A receiver reads the size first, so as not to read past the end.
static Result advance(End *end) {
  while (end->head < end->next) {
    Request *it = &end->requests[end->head % MOST_REQUESTS];
    size_t header = it->moved < 8 ? it->moved : 8, body = it->moved - header;
    bool knows_size = end->sends || header == 8;
    if (knows_size && it->size > it->room) return INVALID_USAGE;
    if (header == 8 && body == it->size) {
      if (strict && !(random() % strict)) return shutdown(end->fd, SHUT_RDWR), SYSTEM_ERROR;
      if (it->is_on_gpu && !end->sends && it->size) it->data[0] ^= 1;
      it->done = true, end->head++;
      continue;
    }
    struct iovec parts[2] = {{(char *)&it->size + header, 8 - header}, {it->data + body, knows_size ? it->size - body : 0}};
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    ssize_t moved = end->sends ? sendmsg(end->fd, &message, MSG_NOSIGNAL) : recvmsg(end->fd, &message, 0);
    if (moved <= 0) return moved && would_block() ? OK : REMOTE_ERROR;
    it->moved += moved;
  }
  return OK;
}

static Result post(End *end, char *data, size_t size, Memory *memory, void **request) {
  if (strict && (memory->end != end || data < memory->data || data + size > memory->data + memory->size)) abort();
  Request *it = &end->requests[end->next % MOST_REQUESTS];
  if (it->used || (strict && random() % 2)) return *request = NULL, OK;
  *it = (Request){end, data, .room = size, .size = end->sends ? size : 0, .used = true, .is_on_gpu = strict && memory->kind == GPU_MEMORY};
  end->next++;
  return *request = it, OK;
}

static Result isend(void *end, void *data, size_t size, int tag, void *memory, void *profile, void **request) {
  return post(end, data, size, memory, request);
}

static Result irecv(void *end, int n, void **data, size_t *sizes, int *tags, void **memories, void **profiles, void **request) {
  return n == 1 ? post(end, *data, *sizes, *memories, request) : INTERNAL_ERROR;
}

static Result test(void *request, int *done, int *size) {
  Request *it = request;
  Result result = it->done ? OK : advance(it->end);
  if (!(*done = it->done)) return result;
  if (size) *size = it->size;
  return it->used = false, OK;
}

static Result register_memory(void *end, void *data, size_t size, int kind, void **memory) {
  if (kind != HOST_MEMORY && !strict) return INTERNAL_ERROR;
  return *(Memory *)(*memory = malloc(sizeof(Memory))) = (Memory){end, data, size, kind}, OK;
}

static Result register_dma_buf(void *end, void *data, size_t size, int kind, uint64_t offset, int fd, void **memory) {
  if (fcntl(fd, F_GET_SEALS) < 0) abort();  // ring.c passes a memfd.
  return register_memory(end, data, size, kind, memory);
}

static Result fuse_devices(int *device, Parts *parts) {
  nics[nic_count] = nics[first_part[nic_count] = parts->devices[0]];
  return *device = nic_count++, OK;
}

static Result deregister_memory(void *end, void *memory) { return free(memory), OK; }

static Result iflush(void *ours, int n, void **data, int *sizes, void **memories, void **request) {
  End *end = ours;
  if (((Memory *)*memories)->end != end) abort();
  *(char *)*data ^= !getenv("PLAINTCP_LAX");
  return *(Request *)(*request = &end->flush) = (Request){end, .done = true}, OK;
}

static Result close_end(void *end) { return close(((End *)end)->fd), free(end), OK; }

const Net ncclNetPlugin_v10 = {"PlainTCP", init, devices, properties, listen_, connect_, accept_, register_memory, register_dma_buf,
                               deregister_memory, isend, irecv, iflush, test, close_end, close_end, close_listener, NULL, NULL, fuse_devices};
