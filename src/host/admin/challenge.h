#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "base/time.h"
#include "host/config/config.h"

namespace hitless::host {

// A command that changes anything proves that its sender has the pair's key. It signs the command together with a
// challenge, which names the gateway and is good for a few seconds. No signature is good twice.
//
//   the challenge   RANDOM PAIR/NODE
//   the header      SIGNATURE RANDOM
//   what is signed  the challenge and the header's " RANDOM", a newline, the path, a newline, and the body
inline constexpr char kSignatureHeader[] = "Hitless-Signature";

std::string AddresseeName(const Config& config, const Machine& machine);

// The header's value; or nothing, if `challenge` is malformed or another's than the `addressee`'s, where that is given.
std::optional<std::string> SignCommand(const Key& pair_key, std::string_view challenge, std::string_view path,
                                       std::string_view body, std::optional<std::string_view> addressee = {});

// The gateway's half. For any thread.
class Challenger {
 public:
  explicit Challenger(const Key& pair_key) : keys_{pair_key} {}

  void SetKeys(std::vector<Key> accepted);
  void SetName(std::string addressee);
  std::string Current(Instant now);
  bool Admit(Instant now, std::string_view header, std::string_view path, std::string_view body);

 private:
  struct Challenge {
    std::string text;
    Instant issued;
    std::set<std::string, std::less<>> used;  // signatures
  };

  std::mutex mutex_;
  std::vector<Key> keys_;
  std::string name_;
  std::deque<Challenge> challenges_;  // the latest first
};

}  // namespace hitless::host
