#pragma once

#include <absl/status/status.h>

#include <chrono>
#include <filesystem>
#include <vector>

namespace hitless::host {

using WallTime = std::chrono::system_clock::time_point;

// When a file of certificates can be used.
struct Validity {
  std::filesystem::path file;
  WallTime from, until;
  std::string first_to_expire;  // its subject

  absl::Status At(WallTime now) const;

  friend bool operator==(const Validity&, const Validity&) = default;
};

// One end's credentials, in PEM files. Each may be empty.
struct Certificates {
  enum class Use { kServer, kClient };

  // Fills in what the files hold now.
  void Inspect(Use use);
  // Whether TLS would work with what they held, at that time.
  std::vector<absl::Status> Try(WallTime now) const;  // one for each check, so that no flaw hides another

  friend bool operator==(const Certificates&, const Certificates&) = default;

  std::filesystem::path ca_file;  // vouches for the other end
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;

  uint32_t digest = 0;  // of their content
  // A chain is valid while all its certificates are, and a file of authorities while each has one that is.
  std::vector<Validity> validities;
  std::vector<absl::Status> outcomes;  // of the checks that do not depend on the time
};

std::string DateText(WallTime time);

}  // namespace hitless::host
