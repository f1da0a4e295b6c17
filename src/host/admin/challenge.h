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
inline constexpr char kUserField[] = "asked_by";  // of the body, for the log

// What commands are signed with. It follows from the pair's key, which cannot be had from it.
struct AdminKey {
  static constexpr char kPurpose[] = "admin";

  AdminKey() : AdminKey(Key{}) {}
  AdminKey(const Key& pair_key) : derived(pair_key.Derive(kPurpose)) {}
  Key ForSealing() const { return derived.Derive("sealed commands"); }

  Key derived;
};

// Over the network, the body of such a command and of its answer are sealed, and the body is then in Base64.
inline bool CarriesMessages(std::string_view path) { return path.starts_with("/mailbox/"); }

std::string AddresseeName(const Config& config, const Machine& machine);

// The header's value; or nothing, if `challenge` is malformed or another's than the `addressee`'s, where that is given.
std::optional<std::string> SignCommand(const AdminKey& key, std::string_view challenge, std::string_view path,
                                       std::string_view body, std::optional<std::string_view> addressee = {});

// The gateway's half. For any thread.
class Challenger {
 public:
  explicit Challenger(const Key& pair_key) : keys_{pair_key} {}

  void SetKeys(std::vector<Key> accepted);
  void SetName(std::string addressee);
  std::string Current(Instant now);
  // Returns the key that has signed it.
  std::optional<AdminKey> Admit(Instant now, std::string_view header, std::string_view path, std::string_view body);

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
