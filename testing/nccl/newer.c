// tcp.c as a plugin of version 11 or 12, by -DVERSION. It checks that it is given its own contexts back.
#define ncclNetPlugin_v10 older
#include "tcp.c"

typedef struct { int traffic_class; uint64_t communicator; } Context;
typedef struct {
  char start[offsetof(Properties, fused)];
  struct { int count, devices[VERSION == 12 ? 8 : 4]; } fused;
  size_t most_p2p_bytes, most_collective_bytes;
  int most_multi_requests;
  int16_t rail, plane;  // Padding, in version 11.
} NewerProperties;

int live_contexts;

static Result init_newer(void **context, uint64_t communicator, Config *config, void *logger, void *profiler) {
  *(Context *)(*context = malloc(sizeof(Context))) = (Context){config->traffic_class, communicator};
  return live_contexts++, init(logger, profiler);
}

static Result finalize(Context *context) { return live_contexts--, free(context), OK; }

static Result properties_newer(int device, NewerProperties *it) {
  Properties old;
  properties(device, &old);
  *it = (NewerProperties){{0}, {1, {old.fused.devices[0]}}, old.most_p2p_bytes, old.most_collective_bytes, 4, 7, 9};
  return memcpy(it, &old, sizeof it->start), OK;
}

static Result listen_newer(Context *context, int device, void *handle, void **listener) {
  return context->traffic_class == -1 ? listen_(device, handle, listener) : INVALID_USAGE;
}

static Result connect_newer(Context *context, int device, void *handle, void **sender, void **offload) {
  return context->traffic_class == -1 ? connect_(device, NULL, handle, sender, offload) : INVALID_USAGE;
}

#if VERSION == 12
const void *ncclNetPlugin_v12[] =
#else
const void *ncclNetPlugin_v11[] =
#endif
    {"PlainTCP", init_newer, devices, properties_newer, listen_newer, connect_newer, accept_, register_memory, register_dma_buf,
     deregister_memory, isend, irecv, iflush, test, close_end, close_end, close_listener, NULL, NULL, fuse_devices, finalize, NULL};
