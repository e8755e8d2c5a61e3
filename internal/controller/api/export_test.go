package api

var ChangeMembers = (*Server).changeMembers
