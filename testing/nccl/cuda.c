// Stands in for libcuda.so.1, with two GPUs whose memory is the host's. It has what `driftsum nccl-check` calls.
#define _GNU_SOURCE
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { NO_CONTEXT = 201 };
static char contexts[2];
static __thread void *current;

int cuInit(unsigned flags) { return 0; }
int cuDeviceGetCount(int *count) { return *count = sizeof contexts, 0; }
int cuDeviceGet(int *device, int index) { return *device = index, 0; }
int cuDevicePrimaryCtxRetain(void **context, int device) { return *context = &contexts[device], 0; }
int cuCtxGetCurrent(void **context) { return *context = current, 0; }
int cuCtxSetCurrent(void *context) { return current = context, 0; }
int cuCtxSynchronize(void) { return current ? 0 : NO_CONTEXT; }
int cuMemAlloc_v2(void **data, size_t size) { return *data = malloc(size), cuCtxSynchronize(); }
int cuMemcpyHtoD_v2(void *to, const void *from, size_t size) { return memcpy(to, from, size), cuCtxSynchronize(); }
int cuMemcpyDtoH_v2(void *to, const void *from, size_t size) { return memcpy(to, from, size), cuCtxSynchronize(); }

// Only the second GPU has DMA-BUFs.
int cuMemGetHandleForAddressRange(int *fd, void *data, size_t size, int kind, uint64_t flags) {
  return current == &contexts[1] ? (*fd = memfd_create("gpu", 0)) < 0 : 1;
}
