#include "fence/held_output.h"

#include "fence/effects.h"
#include "fence/standard_error.h"
#include "sidecar/system.h"

namespace hitless::exec {
namespace {

std::string Marked(std::string_view mark, std::string_view text, bool& in_marked_line) {
  std::string marked;
  for (const char each : text) {
    if (!in_marked_line) marked += mark;
    marked += each;
    in_marked_line = each != '\n';
  }
  return marked;
}

}  // namespace

void HeldOutput::Salvage(FenceCommons& commons) {
  std::string text;
  for (uint64_t at = commons.output_passed; at < commons.output_taken; ++at)
    text += commons.output[at % commons.output.size()];
  commons.posted.TakeAll([&](const std::string& posted, uint64_t) { text += posted; });
  if (!text.empty() && !text.ends_with('\n')) text += '\n';
  bool in_marked_line = false;
  PrintAndWait(Marked(kInDoubt, text, in_marked_line));
}

HeldOutput::HeldOutput(FenceCommons& commons) : commons_(commons) {
  commons.output_is_journal = IsStandardErrorTheJournal();
  if (struct stat file{}; fstat(STDERR_FILENO, &file) == 0 && !IsNullDevice(file)) commons.postable = IdentityOf(file);
}

HeldOutput::~HeldOutput() {
  Finish();
  FlushStandardError();
}

size_t HeldOutput::room() const {
  if (has_failed_) return 0;
  if (commons_.output_is_journal) return commons_.output.size();
  return std::max(commons_.unused_output(), PostedOutput::kSize) - PostedOutput::kSize;
}

void HeldOutput::Hold(std::string text, uint64_t mark) {
  if (text.empty()) return;
  if (text.size() > commons_.unused_output()) {
    dropped_ += text.size();
    return;
  }
  uint64_t taken = commons_.output_taken;
  for (const char each : text) commons_.output[taken++ % commons_.output.size()] = each;
  commons_.output_taken = taken;
  held_.push_back({std::move(text), mark});
}

void HeldOutput::HoldPosted(OpenWork& work) {
  if (commons_.posted.is_empty()) return;
  commons_.posted.TakeAll([this](std::string text, uint64_t mark) { Hold(std::move(text), mark); });
  work.Await(OpenWork::Urgency::kOutput);
}

void HeldOutput::Release(const OpenWork& work) {
  if (dropped_ != 0 && commons_.unused_output() > commons_.output.size() / 2)
    Log("The journal was stuck, and {} bytes of the program's log are missing.", std::exchange(dropped_, 0));
  while (!held_.empty()) {
    const OpenWork::Fate fate = work.FateOf(held_.front().mark);
    if (fate == OpenWork::Fate::kOpen) return;
    PassOldest(fate == OpenWork::Fate::kVoid);
  }
}

void HeldOutput::PassOldest(bool undone) {
  std::string text = std::move(held_.front().text);
  held_.pop_front();
  const size_t size = text.size();
  if (!undone) EndMarkedLine();
  Print(undone ? Marked(kUndone, text, in_marked_line_) : std::move(text), [this, size](bool is_written) {
    if (!is_written) {
      has_failed_ = true;
      commons_.postable = 0;
    }
    commons_.output_passed += size;
    if (is_awaited_) eventfd_write(bell_.get(), 1);
  });
}

void HeldOutput::EndMarkedLine() {
  if (std::exchange(in_marked_line_, false)) Print("\n", [](bool) {});
}

void HeldOutput::Finish() {
  while (!held_.empty()) PassOldest(/*undone=*/true);
  EndMarkedLine();
}

}  // namespace hitless::exec
