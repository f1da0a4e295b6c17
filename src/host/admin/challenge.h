#pragma once

#include <mutex>

#include "base/time.h"
#include "host/config/config.h"

namespace hitless::host {

// A command that changes anything proves that its sender has the pair's key. It signs the command together with the
// gateway's current challenge, which is good for one command and a few seconds, so a recording is of no use.
inline constexpr char kSignatureHeader[] = "Hitless-Signature";

std::string SignCommand(const Key& pair_key, std::string_view challenge, std::string_view path, std::string_view body);

// The gateway's half. For any thread.
class Challenger {
 public:
  explicit Challenger(const Key& pair_key) : keys_{pair_key} {}

  void SetKeys(std::vector<Key> accepted);
  std::string Current(Instant now);
  bool Admit(Instant now, std::string_view signature, std::string_view path, std::string_view body);

 private:
  std::mutex mutex_;
  std::vector<Key> keys_;
  std::string challenge_;
  Instant issued_ = kLongAgo;
};

}  // namespace hitless::host
