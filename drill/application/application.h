#pragma once

#include "application/guests.h"
#include "application/tenure.h"

namespace hitless::drill {

// The drill's application: plays the outbound schedule, consumes what arrives, and records both for the judge. It takes
// the reference peer's commands on standard input.
class Application {
 public:
  Application(client::Client& client, const std::string& table, const std::string& schedule,
              std::filesystem::path records, bool keeps_names, std::string rogue_address);

  // Returns after `quit`.
  void Run();

 private:
  bool WantsEvents() const { return !IsOwner() || (orders_.reading && !tenure_->must_commit()); }
  bool IsOwner() const { return tenure_ && !tenure_->between_lineages(); }
  bool ReceiveEvents();  // Returns whether the batch was full.
  void EndTenure(bool deposed = false);
  bool ReadCommands();
  bool Obey(const std::string& command);
  void PrintStatus() const;

  client::Client& client_;
  Guests guests_;
  Directory directory_;
  Outbox outbox_;
  std::filesystem::path records_;
  Orders orders_;
  std::optional<Tenure> tenure_;
  std::vector<client::Event> events_;
  std::string input_;  // The start of a line.
};

}  // namespace hitless::drill
