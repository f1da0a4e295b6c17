#pragma once

#include <cstdint>
#include <string>

namespace hitless::exec {

// docs/exec.md says what each of the promise's cases means.
struct Counters {
  uint64_t messages_read = 0;
  uint64_t messages_written = 0;
  uint64_t sends_failed = 0;
  uint64_t associations_inherited = 0;
  uint64_t associations_unclaimed = 0;
  uint64_t links_not_told_apart = 0;
  uint64_t replays_done = 0;
  uint64_t replays_failed = 0;
  uint64_t answers_withheld = 0;
  uint64_t resets_sent = 0;
  uint64_t resets_ignored = 0;
  uint64_t messages_voided = 0;
  uint64_t associations_closed = 0;
  uint64_t sudden_successions = 0;
  uint64_t clean_commits = 0;
  uint64_t doubtful_commits = 0;
  uint64_t reads_undone = 0;
  uint64_t writes_undone = 0;
  uint64_t messages_set_aside = 0;
  uint64_t messages_fed_back = 0;
  uint64_t requests_repeated = 0;
  uint64_t answers_superseded = 0;
  uint64_t answers_maybe_cut = 0;
  uint64_t reads_in_doubt = 0;
  uint64_t reads_left_window = 0;
  uint64_t writes_lost = 0;
  uint64_t unread_handed_over = 0;
  uint64_t reads_open = 0;  // at present

  static void Each(auto& self, auto&& visit) {
    visit("messages_read", "Messages from peers that the program has read", self.messages_read);
    visit("messages_written", "Messages that the program has written for peers", self.messages_written);
    visit("sends_failed", "Writes that their association did not outlive", self.sends_failed);
    visit("associations_inherited", "Associations taken over from a predecessor", self.associations_inherited);
    visit("associations_unclaimed", "Associations aborted since the program had no socket for them",
          self.associations_unclaimed);
    visit("links_not_told_apart", "Inherited links shut down since nothing told them from others to the same peer",
          self.links_not_told_apart);
    visit("replays_done", "Opening exchanges replayed", self.replays_done);
    visit("replays_failed", "Associations aborted since their replay failed", self.replays_failed);
    visit("answers_withheld", "Writes of a replay that were kept from the peer", self.answers_withheld);
    visit("resets_sent", "NG and S1 Resets sent after a succession", self.resets_sent);
    visit("resets_ignored", "Those that the peer did not acknowledge in time", self.resets_ignored);
    visit("messages_voided", "Messages about a predecessor's UEs, kept from the program", self.messages_voided);
    visit("associations_closed", "Inherited associations shut down so that their peers begin again",
          self.associations_closed);
    visit("sudden_successions", "Predecessors that vanished, leaving their writes uncounted", self.sudden_successions);
    visit("clean_commits", "Commits of reads after which the program had come to rest", self.clean_commits);
    visit("doubtful_commits", "Commits of reads that could not wait for a rest", self.doubtful_commits);
    visit("reads_undone", "Last reads of this program that its successor makes again", self.reads_undone);
    visit("writes_undone", "Last writes of this program that no peer has seen", self.writes_undone);
    visit("messages_set_aside", "Messages kept for the operator to decide on", self.messages_set_aside);
    visit("messages_fed_back", "Messages that the operator has had fed back", self.messages_fed_back);
    visit("requests_repeated", "Open requests of a predecessor given again", self.requests_repeated);
    visit("answers_superseded", "Answers to a predecessor that this program was not given", self.answers_superseded);
    visit("answers_maybe_cut", "Associations that were still written to when a restart ran out of time",
          self.answers_maybe_cut);
    visit("reads_in_doubt", "Reads for which no receipt will come, so that only their copies are kept",
          self.reads_in_doubt);
    visit("reads_left_window", "Those whose copies have gone by --retain-for and --retain-bytes",
          self.reads_left_window);
    visit("writes_lost", "Writes that were not known to be accepted when this program lost its place",
          self.writes_lost);
    visit("unread_handed_over", "Unread messages left to a successor", self.unread_handed_over);
  }
};

std::string Summary(const Counters& counters);  // of those that are not zero
// In Prometheus's text format, replacing the file in one step.
bool Publish(const Counters& counters, const std::string& application, bool owner, const std::string& file);

}  // namespace hitless::exec
