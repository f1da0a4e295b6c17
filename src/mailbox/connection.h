#pragma once

#include "flow/request_delay.h"
#include "flow/request_window.h"
#include "mailbox/attachment.h"
#include "mailbox/frame_reader.h"

namespace hitless::mailbox {

// What the server knows of one connection from a client library.
struct Connection {
  ConnectionId id;
  std::string application;  // until it is greeted, the name that the host authenticated
  bool greeted = false;
  bool is_inside = false;  // as in Line
  InstanceId library;      // as in frame::Hello
  Instant greeted_at = kLongAgo;
  FrameReader reader;  // unless the host has its own

  InstanceId instance;  // or the worker
  Instant last_heard = kLongAgo;
  Instant heard_before = kLongAgo;                            // the time before that
  frame::Occupation occupation = frame::Occupation::kAtWork;  // as its last Ping said
  std::optional<DeliveryNumber> outlived;                     // likewise
  std::optional<InHand> earlier_work;  // what it had when it was last deposed, until it is at rest
  flow::RequestDelay delay;
  flow::RequestWindow window;
  int spool_requests = 0;  // not answered yet
  bool disputes = false;   // in this term, it says that it has seen more of the lineage than we hold, or its end
  frame::ReportCommits commits;
  frame::ClaimSpool claim;
  std::optional<frame::Inquiry> inquiry;  // not answered yet

  // At most one of these.
  std::optional<frame::Attach> candidacy;
  std::optional<Attachment> attachment;

  Line LineThrough(Outbox& outbox) const { return {outbox, id, is_inside}; }
  void OnPing(const frame::Ping& ping) {
    occupation = ping.occupation;
    outlived = ping.outlived;
    if (occupation == frame::Occupation::kAtRest) earlier_work.reset();
  }
  // The messages of which its application could die now.
  std::optional<InHand> work() const {
    if (occupation == frame::Occupation::kAtEarlierWork) return earlier_work;
    return occupation == frame::Occupation::kAtWork && attachment ? std::optional(attachment->in_hand()) : std::nullopt;
  }
};

}  // namespace hitless::mailbox
