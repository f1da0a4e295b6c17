#pragma once

namespace hitless::log {

enum class WalState { kOff, kFilling, kComplete, kFailed };

}  // namespace hitless::log
