#pragma once

#include <cstdint>
#include <string_view>

namespace hitless::exec {

// The program's reads and sends that its death would still undo, as the fence sees them.
class OpenWork {
 public:
  enum class Fate {
    kOpen,
    kSafe,  // the pair has the sends, and no successor will read those messages again
    kVoid,  // it has been undone
  };
  enum class Urgency {
    kEffect,  // a thread waits, and will then do what cannot be undone
    kOutput,  // nobody waits, so the next commit will do
  };

  virtual ~OpenWork() = default;

  virtual bool IsAllSafe() const = 0;
  virtual bool HasOpenSends() = 0;
  // Returns a mark that stands for all that the program has read and sent so far. Marks get their fates in order.
  virtual uint64_t Await(Urgency urgency) = 0;
  virtual Fate FateOf(uint64_t mark) const = 0;
  // The program can now have effects that the fence does not see.
  virtual void FenceEverySend(std::string_view why) = 0;
  // A thread of the program has been waiting in the filter, and so was not at rest.
  virtual void NoteStir() = 0;
};

}  // namespace hitless::exec
