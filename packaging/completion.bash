# Completion for hitless(8). It reads the program's own help, so it cannot fall behind.

_hitless_subcommands() { "$@" --help 2>/dev/null | sed -nE '/^Subcommands:/,$ s/^  ([a-z-]+)( .*)?$/\1/p'; }
_hitless_options() { "$@" --help 2>/dev/null | grep -oE '^ +-[^ ]+' | grep -oE -- '--[a-z-]+'; }

_hitless() {
  local current=$2 previous=$3 command=("$1") word words

  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    _hitless_subcommands "${command[@]}" | grep -qxF -- "$word" && command+=("$word")
  done
  if [[ $current == -* ]]; then
    words=$(_hitless_options "${command[@]}")
  elif [[ $previous != -* ]]; then
    words=$(_hitless_subcommands "${command[@]}")
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$current")
}

complete -o default -F _hitless hitless
