#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"

namespace hitless::exec_bench {

// What the peers say to one kind of program. The links are numbered from zero, and each message of the load too.
class Dialect {
 public:
  struct Heard {
    enum class Kind {
      kOther,
      kReady,     // The link's opening exchange is done.
      kHalfway,   // A request has reached its server.
      kArrived,   // A message has reached its destination, or its answer has come back.
      kRejected,  // by the program itself
    };
    Kind kind = Kind::kOther;
    uint32_t number = 0;
    bool is_marked = false;  // as a possible repeat
    Bytes reply;             // on the same link, unless it is empty
  };

  // `group` is the number of ASPs in an AS. Null if there is no such name.
  static std::unique_ptr<Dialect> Named(std::string_view name, size_t group);
  virtual ~Dialect() = default;

  virtual uint32_t payload_protocol() const = 0;
  virtual uint16_t data_stream() const { return 1; }
  virtual bool has_answers() const { return false; }  // Then the even links ask, and the odd ones answer.
  virtual Bytes Opening(size_t link) const = 0;       // empty if there is none
  virtual Bytes Message(size_t link, uint32_t number) const = 0;
  virtual Heard Hear(size_t link, ByteView message) = 0;
};

}  // namespace hitless::exec_bench
