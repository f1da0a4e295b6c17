// Read by jemalloc, which the command is linked with; journal/event-loop.md says why. A thread of its own gives memory
// back to the kernel, so that the loop never does.
extern "C" {
const char* malloc_conf = "background_thread:true,max_background_threads:1";
}
