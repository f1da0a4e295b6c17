#pragma once

#include "sidecar/activity.h"

namespace hitless::exec {

struct FakeProgram final : Observer {
  Activity Look() override { return activity; }
  bool HasJustRun() override { return false; }
  bool HasThreadAtWork() override { return activity == Activity::kSomeAtWork || activity == Activity::kAllAtWork; }

  Activity activity = Activity::kAtRest;
};

}  // namespace hitless::exec
