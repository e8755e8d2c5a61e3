package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// Tasks returns those of which a token needs one to make the edit. A kind that is not named here is in none.
func (e *Edit) Tasks() model.Tasks {
	switch kind, _ := e.kind(); kind.(type) {
	case *Attach, *detachEdit:
		return model.TaskFloating | model.TaskFloatingAttach
	case *Take, *releaseEdit:
		return model.TaskFloating
	case *startVMEdit, *stopVMEdit, *rebootVMEdit:
		return model.TaskVM | model.TaskPower
	case *CreateVM, *UpdateVM, *deleteVMEdit, *recoverVMEdit:
		return model.TaskVM
	case *CreateGroup, *UpdateGroup, *deleteGroupEdit, *AddRule, *RemoveRule, *SetRules, *PutRuleSet, *DeleteRuleSet, *addMemberEdit, *removeMemberEdit,
		addBlocksEdit, removeBlocksEdit, setBlocksEdit, *PutList, *DeleteList:
		return model.TaskPolicy
	}
	return 0
}
