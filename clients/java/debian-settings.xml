<?xml version="1.0" encoding="UTF-8"?>
<!-- Makes Maven take every library and plugin from Debian's packages. -->
<settings>
  <localRepository>${user.home}/.cache/lockcell-maven</localRepository>
  <mirrors>
    <mirror>
      <id>debian</id>
      <mirrorOf>*</mirrorOf>
      <url>file:///usr/share/maven-repo</url>
    </mirror>
  </mirrors>
</settings>
