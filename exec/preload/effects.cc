#include "preload/effects.h"

#include "preload/handles.h"

namespace hitless::exec {

bool PassesFence(int descriptor) {
  if (!HasCommons()) return false;
  FenceCommons& fence = TheCommons().fence;
  if (TheCommons().is_all_safe() && !fence.holds_output() && !fence.guards_log(descriptor)) return true;
  struct stat file {};
  return fstat(descriptor, &file) == 0 && fence.PlaceOf(IdentityOf(file)) == IdentityOf(file);
}

}  // namespace hitless::exec
