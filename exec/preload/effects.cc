#include "preload/effects.h"

#include <climits>

#include "preload/handles.h"
#include "preload/pieces.h"

namespace hitless::exec {
namespace {

bool HoldsNothingFor(int descriptor) {
  const FenceCommons& fence = TheCommons().fence;
  return TheCommons().is_all_safe() && !fence.holds_output() && !fence.guards_log(descriptor);
}

}  // namespace

bool PassesFence(int descriptor) {
  if (!HasCommons()) return false;
  if (HoldsNothingFor(descriptor)) return true;
  struct stat file {};
  return fstat(descriptor, &file) == 0 && TheCommons().fence.PlaceOf(IdentityOf(file)) == IdentityOf(file);
}

// The sidecar keeps room for all that can be posted. Once less is left, the program must wait for the log's reader.
ssize_t PostToLog(int descriptor, const iovec* pieces, int count) {
  if (descriptor != STDOUT_FILENO && descriptor != STDERR_FILENO) return -1;
  if (!HasCommons() || HoldsNothingFor(descriptor) || count <= 0 || count > IOV_MAX) return -1;
  FenceCommons& fence = TheCommons().fence;
  if (fence.unused_output() < 2 * PostedOutput::kSize) return -1;
  if (struct stat file{}; fstat(descriptor, &file) != 0 || IdentityOf(file) != fence.postable) return -1;
  const std::span all(pieces, count);
  return fence.posted.Post(all, TheCommons().steps) ? static_cast<ssize_t>(Pieces::SizeOf(all)) : -1;
}

}  // namespace hitless::exec
