#include "preload/effects.h"

#include "preload/handles.h"

namespace hitless::exec {
namespace {

// Whether nothing that the program has read or sent can be undone.
bool IsAllSafe(const Commons& commons) { return !commons.writes_behind; }

}  // namespace

bool PassesFence(int descriptor) {
  if (!HasCommons()) return false;
  FenceCommons& fence = TheCommons().fence;
  if (IsAllSafe(TheCommons()) && !fence.holds_output()) return true;
  struct stat file {};
  return fstat(descriptor, &file) == 0 && fence.PlaceOf(IdentityOf(file)) == IdentityOf(file);
}

}  // namespace hitless::exec
