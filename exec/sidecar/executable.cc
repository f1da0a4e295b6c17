#include "sidecar/executable.h"

#include <fcntl.h>
#include <gelf.h>
#include <sys/stat.h>

#include <memory>
#include <sstream>

#include "channel.h"
#include "sidecar/system.h"

namespace hitless::exec {
namespace {

std::string FindOnPath(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* const path = getenv("PATH");
  std::istringstream folders(path ? path : "/bin:/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::string file = (folder.empty() ? "." : folder) + "/" + name;
    if (access(file.c_str(), X_OK) == 0) return file;
  }
  return {};
}

bool HasInterpreter(Elf* elf) {
  GElf_Phdr segment{};
  for (int index = 0; gelf_getphdr(elf, index, &segment); ++index) {
    if (segment.p_type == PT_INTERP) return true;
  }
  return false;
}

bool HasSection(Elf* elf, std::string_view wanted) {
  size_t names = 0;
  if (elf_getshdrstrndx(elf, &names) != 0) return false;
  for (Elf_Scn* section = nullptr; (section = elf_nextscn(elf, section));) {
    GElf_Shdr header{};
    const char* const name = gelf_getshdr(section, &header) ? elf_strptr(elf, names, header.sh_name) : nullptr;
    if (name && name == wanted) return true;
  }
  return false;
}

bool Mentions(Elf* elf, std::string_view text) {
  size_t size = 0;
  const char* const bytes = elf_rawfile(elf, &size);
  return std::string_view(bytes, size).find(text) != std::string_view::npos;
}

std::string_view FindObstacle(const Descriptor& file) {
  elf_version(EV_CURRENT);
  const std::unique_ptr<Elf, decltype(&elf_end)> elf(elf_begin(file.get(), ELF_C_READ, nullptr), elf_end);
  if (!elf || elf_kind(elf.get()) != ELF_K_ELF) return {};
  if (HasSection(elf.get(), ".go.buildinfo")) {
    return Mentions(elf.get(), kAgentVariable)
               ? ""
               : "is a Go program that was built without `go run /usr/share/hitless/go/replace.go`";
  }
  // The dynamic loader has no interpreter either, but it has symbols with versions to offer.
  if (!HasInterpreter(elf.get()) && !HasSection(elf.get(), ".gnu.version_d")) return "is linked statically";
  if (gelf_getclass(elf.get()) != ELFCLASS64) return "is a 32-bit program";
  struct stat status {};
  fstat(file.get(), &status);
  const bool changes_user = (status.st_mode & S_ISUID) != 0 && status.st_uid != getuid();
  const bool changes_group = (status.st_mode & S_ISGID) != 0 && status.st_gid != getgid();
  return changes_user || changes_group ? "is set-user-ID or set-group-ID, so it ignores LD_PRELOAD" : "";
}

}  // namespace

std::string WhyOutOfReach(const std::string& name) {
  const Descriptor file(open(FindOnPath(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  const std::string_view obstacle = file ? FindObstacle(file) : "";
  if (obstacle.empty()) return {};
  return fmt::format(
      "{} {}. Its SCTP sockets would be the kernel's, and unprotected, so it is not run. If it only starts another "
      "program, put `env` before it.",
      name, obstacle);
}

}  // namespace hitless::exec
