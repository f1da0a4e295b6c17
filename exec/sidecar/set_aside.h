#pragma once

#include <map>
#include <set>

#include "aside/store.h"
#include "sidecar/association.h"

namespace hitless::exec {

struct Context;

using Reason = aside::Item::Reason;

// The sidecar's side of the messages that are set aside: it saves and reports them, and feeds back those that the
// operator asks for. A message leaves the store only once a program has finished it.
class SetAside {
 public:
  explicit SetAside(Context& context) : context_(context) {}

  void Add(const Association& association, const client::Message& message, Reason reason);
  // Returns whether the store has all that was added. What it cannot take is logged whole.
  bool Save();

  // The program may still finish it. It stays only if the program loses its place first.
  void Park(const Association& association, const client::Message& message);
  void Unpark(const client::MessageName& name);
  void KeepParked();

  // The pair has lost its state. All that the program has not finished is saved now, and removed again if it does.
  void SaveLastCopies();
  void OnRead(std::string name) { in_progress_.push_back(std::move(name)); }  // It is in the store.
  void OnLastCopyRead(const client::MessageName& name);
  void OnFinished(uint64_t mark);  // all that has been read, once that mark is safe

  void OnSpooled() { spool_ = Spool::kReading; }
  Instant Turn();
  void Tick();

 private:
  enum class Spool { kNone, kReading, kReleasing };

  aside::Store* OpenStore();
  void ReadSpool();
  void FeedBack();
  Association* FindFor(const aside::Item& item) const;

  Context& context_;
  std::optional<aside::Store> store_;
  std::vector<aside::Item> unsaved_;
  std::map<client::MessageName, aside::Item> parked_;
  std::vector<std::string> in_progress_;
  std::deque<std::pair<uint64_t, std::vector<std::string>>> finished_;
  std::set<client::MessageName> last_copies_read_;  // A spool may have them too.
  Spool spool_ = Spool::kNone;
  std::map<client::Association, client::Up> spooled_;
  Instant next_look_ = kLongAgo;
};

}  // namespace hitless::exec
